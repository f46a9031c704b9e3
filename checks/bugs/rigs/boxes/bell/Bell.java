import dev.understudy.api.*;
import java.util.Optional;

/** Tells a key's watchers that something has changed, with or without a note. */
public interface Bell {
  record Rung(Optional<String> note) {}

  @Write void ring(@Key String key, Optional<String> note);
}
