package dev.understudy.state.machine;

import java.util.List;

/**
 * Asks whether a standby's {@code KeyState} service could write to keys with those stored states.
 * The result is empty if so. They come with the command, since no call can list a store's groups.
 */
public record CheckStates(List<byte[]> states) implements SystemCommand {}
