package dev.understudy.service;

/** How one heap state compares with another of the same content. */
public enum Likeness {
  /** Equal, but for the order of lists that the service does not keep, as from a hash table. */
  SAME,

  /** A list has another order, and no probe shows whether the service keeps it. */
  MAYBE_OTHER_ORDER,

  /** The service keeps that order, though no answer need depend on it. */
  OTHER_ORDER
}
