import dev.understudy.api.KeyState;
import dev.understudy.api.Setting;

/** The inbox with an instance for each user. */
public final class KeyedInbox extends Moody implements KeyState<HeapInbox.State> {
  private final HeapInbox state;

  public KeyedInbox(@Setting(name = "keep", orElse = "1000") int keep) {
    this(new HeapInbox(keep));
  }

  private KeyedInbox(HeapInbox state) {
    super(state);
    this.state = state;
  }

  @Override
  public HeapInbox.State save() {
    return state.save();
  }

  @Override
  public void load(HeapInbox.State saved) {
    state.load(saved);
  }
}
