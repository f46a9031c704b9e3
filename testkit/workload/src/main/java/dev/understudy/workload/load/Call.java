package dev.understudy.workload.load;

import dev.understudy.service.schema.Signature;

/** One request, encoded. {@link Draw#call} makes one. */
public final class Call {
  final Signature method;
  final String key;
  final byte[] command;

  /** How much of the command's end is known to be a body's filler. */
  final int fillerBytes;

  Call(Signature method, String key, byte[] command, int fillerBytes) {
    this.fillerBytes = fillerBytes;
    this.method = method;
    this.key = key;
    this.command = command;
  }
}
