package dev.understudy.workload.load;

import dev.understudy.service.Signature;

/** One request, encoded. {@link Draw#call} makes one. */
public final class Call {
  final Signature method;
  final String key;
  final byte[] command;

  Call(Signature method, String key, byte[] command) {
    this.method = method;
    this.key = key;
    this.command = command;
  }
}
