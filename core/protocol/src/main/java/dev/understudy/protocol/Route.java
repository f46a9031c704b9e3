package dev.understudy.protocol;

import java.util.List;

/** A hint of where a partition is served. The primary may be {@link NodeIds#NONE}. */
public record Route(long version, int primary, List<Integer> backups) {}
