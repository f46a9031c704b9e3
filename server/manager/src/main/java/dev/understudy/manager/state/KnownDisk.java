package dev.understudy.manager.state;

/** The last boot that registered with a disk, and how far it is known to have synced. */
public record KnownDisk(NodeRecord record, long markPosition) {}
