package dev.understudy.cli.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.understudy.service.encoding.ScopedName;
import dev.understudy.service.rows.KeptMessage;
import dev.understudy.service.rows.SystemGroups;
import dev.understudy.service.rows.TimerRow;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import dev.understudy.state.mail.Parcel;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A timer or a message, as an operator is shown it.
 *
 * @param key the one that it calls
 * @param timer null for a message, like the time
 * @param from null for a timer
 * @param op null, like the arguments, if only a later version of the service knows the call
 * @param failure null unless it waits for an operator
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record CallLine(
    int partition,
    String key,
    @Nullable String timer,
    @Nullable String at,
    @Nullable String from,
    @Nullable String op,
    @Nullable List<@Nullable Object> args,
    @Nullable String failure) {

  /** Takes a row of a key's timers. */
  static CallLine of(Schema schema, int partition, byte[] group, byte[] name, TimerRow row) {
    KeptMessage message = KeptMessage.of(name);
    Signature method = methodOf(schema, row.call());
    return new CallLine(
        partition,
        Objects.requireNonNull(SystemGroups.parse(group)).key(),
        message == null ? ScopedName.decode(name).name() : null,
        message == null ? Instant.ofEpochMilli(row.atMillis()).toString() : null,
        message == null ? null : textOf(message.from()),
        method == null ? null : method.name(),
        method == null ? null : method.plainArguments(row.call()),
        row.hasFailed() ? row.failure() : null);
  }

  /** Takes a message in that partition's outbox. */
  static CallLine of(Schema schema, int partition, Parcel.Message message) {
    Signature method = methodOf(schema, message.call());
    return new CallLine(
        partition,
        textOf(message.to()),
        null,
        null,
        textOf(message.from()),
        method == null ? null : method.name(),
        method == null ? null : method.plainArguments(message.call()),
        null);
  }

  private static @Nullable Signature methodOf(Schema schema, byte[] call) {
    return schema.unknownIn(call) == null ? schema.methodOf(call) : null;
  }

  private static String textOf(byte[] key) {
    return new String(key, StandardCharsets.UTF_8);
  }
}
