package dev.understudy.remote;

import dev.understudy.api.Cursor;

/**
 * What a committed write has emitted.
 *
 * @param cursor where to go on in order to get the key's later events
 */
public record Event<E>(String key, Cursor cursor, E value) {}
