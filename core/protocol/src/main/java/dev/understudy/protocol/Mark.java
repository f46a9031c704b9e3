package dev.understudy.protocol;

/**
 * Evidence of how much a node had synced, which exposes a disk that was rolled back.
 *
 * @param position a count that grows with each synced change to any partition's log, across boots
 */
public record Mark(Member member, long position) {}
