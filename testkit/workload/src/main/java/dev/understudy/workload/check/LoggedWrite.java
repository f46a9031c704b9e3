package dev.understudy.workload.check;

import dev.understudy.client.RequestId;
import dev.understudy.service.rows.KeyedStore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A call that a partition's log holds.
 *
 * @param id without its date. It is null for a timer or a message.
 * @param claim as {@link Reruns#claim}
 */
public record LoggedWrite(
    @Nullable RequestId id,
    byte[] command,
    Reruns.Inputs inputs,
    byte[] result,
    Predicate<KeyedStore> claim) {}
