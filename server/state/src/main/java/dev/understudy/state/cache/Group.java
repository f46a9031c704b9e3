package dev.understudy.state.cache;

/** A group's name, with the hash by which its {@link RowCache} finds it. */
public record Group(byte[] name, int hash) {}
