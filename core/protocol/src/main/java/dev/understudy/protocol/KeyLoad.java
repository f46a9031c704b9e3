package dev.understudy.protocol;

/**
 * A key that takes much of its node's calls.
 *
 * @param key users' text, cut short if it is long
 */
public record KeyLoad(String key, int partition, long requestsPerSecond) {}
