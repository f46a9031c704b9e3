import dev.understudy.api.*;
import java.util.Optional;

public class KeptProfile implements Profile, KeyState<KeptProfile.State> {
  public record State(String name /*FIELD*/) {}

  private String name = "";
  private Optional<String> former = Optional.empty();

  public void rename(String user, String name) {
    /*SET*/
    this.name = name;
  }

  public String name(String user) {
    return name;
  }

  public State save() {
    return new State(name /*SAVE*/);
  }

  public void load(State state) {
    name = state.name();
    /*LOAD*/
  }
}
