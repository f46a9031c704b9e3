package dev.understudy.state;

/** What only a heap service's state can do, whose writes every replica runs. */
public interface Rerun {}
