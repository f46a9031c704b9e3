package dev.understudy.client;

/** How a call ended, with all its retries. */
public enum Outcome {
  /** The service ran the call, and returned or threw. */
  OK,
  /** No attempt took effect, and none can. */
  REFUSED,
  /** The write may have taken effect, or may still. */
  UNKNOWN
}
