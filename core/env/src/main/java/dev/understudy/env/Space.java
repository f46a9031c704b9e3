package dev.understudy.env;

/**
 * What a loop's directory takes, and what its file system has left for it.
 *
 * @param freeBytes shared with the process's other loops, and with whatever else is on that disk
 */
public record Space(long usedBytes, long freeBytes) {}
