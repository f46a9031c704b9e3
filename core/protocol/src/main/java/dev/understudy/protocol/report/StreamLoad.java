package dev.understudy.protocol.report;

import java.util.List;

/**
 * What a stream, or a lone partition, takes at its primary.
 *
 * @param lost its partitions of which no member has a sound state
 */
public record StreamLoad(int number, long requests, long bytes, List<Integer> lost) {}
