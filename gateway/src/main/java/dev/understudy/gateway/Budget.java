package dev.understudy.gateway;

import dev.understudy.runtime.SendBudget;

/** The memory that all connections together may hold in commands and in unread replies. */
final class Budget {
  final SendBudget unsent = new SendBudget();
  private long freeBytes;

  Budget(long bytes) {
    freeBytes = bytes;
  }

  boolean take(long bytes) {
    if (bytes > freeBytes) {
      return false;
    }
    freeBytes -= bytes;
    return true;
  }

  void giveBack(long bytes) {
    freeBytes += bytes;
  }
}
