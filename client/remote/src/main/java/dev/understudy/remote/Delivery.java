package dev.understudy.remote;

/**
 * An event as a consumer group gets it.
 *
 * @param id names the event among those of all keys, and is the same each time that it comes
 * @param attempt from 1. It starts again after a failover, so it does not show a repeat.
 */
public record Delivery<E>(String id, String key, E value, int attempt) {}
