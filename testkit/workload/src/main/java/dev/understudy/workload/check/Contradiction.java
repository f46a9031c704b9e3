package dev.understudy.workload.check;

import java.util.Arrays;

/** Ends the check of one inbox: these calls cannot all be right. */
final class Contradiction extends Exception {
  private static final long serialVersionUID = 1;

  /** The positions of the calls in the key's list of requests. */
  final int[] sources;

  Contradiction(String message, InboxCall... calls) {
    super(message, null, false, false);
    sources = Arrays.stream(calls).mapToInt(call -> call.source).distinct().toArray();
  }
}
