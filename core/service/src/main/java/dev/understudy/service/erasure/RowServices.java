package dev.understudy.service.erasure;

import dev.understudy.service.call.CallPeek;
import dev.understudy.service.encoding.ScopedName;
import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.service.events.EventRows;
import dev.understudy.service.rows.KeptMessage;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.service.schema.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Tells which service a row belongs to. The first one's name is empty, and null stands for one that
 * the schema does not know.
 */
public final class RowServices {
  private RowServices() {}

  /** For a row of a key's group, or of one that a service has named. */
  public static @Nullable String of(Schema schema, byte[] group, byte[] row, byte[] value) {
    SystemGroups.OfKey owner = SystemGroups.parse(group);
    if (owner == null) {
      return ScopedName.decode(group).service();
    }
    return switch (owner.space()) {
      case TIMERS -> ofTimer(schema, row, value);
      case EVENTS ->
          TaggedValue.decode(EventRows.eventIn(owner.key(), row, value).event().value()).service();
      default -> owner.service();
    };
  }

  /** Whether such a row is that service's, and not what is left of an erased event. */
  public static boolean isOf(
      String service, Schema schema, byte[] group, byte[] row, byte[] value) {
    return service.equals(of(schema, group, row, value))
        && !(SystemGroups.spaceOf(group) == SystemGroups.Space.EVENTS && EventRows.isBlank(value));
  }

  /** A message that is kept among the timers belongs to the service that it calls. */
  public static @Nullable String ofTimer(Schema schema, byte[] name, byte[] timer) {
    if (KeptMessage.of(name) == null) {
      return ScopedName.decode(name).service();
    }
    byte[] call = TimerRow.decode(timer).call();
    int called = CallPeek.methodOf(call);
    return schema.methods().stream()
        .filter(method -> method.id() == called)
        .map(schema::serviceOf)
        .findAny()
        .orElse(null);
  }
}
