import dev.understudy.api.*;
import java.util.Optional;

public class Bells implements Bell {
  private final Events<Rung> events;

  public Bells(Store store, Events<Rung> events) {
    this.events = events;
  }

  public void ring(String key, Optional<String> note) {
    events.emit(new Rung(note));
  }
}
