package dev.understudy.state.cache;

import dev.understudy.state.rows.Words;

/** A row's key, with its first eight bytes as the number by which pages are searched. */
record Key(byte[] bytes, long prefix) {
  static final Key LOWEST = new Key(new byte[0]);

  Key(byte[] bytes) {
    this(bytes, Words.prefix(bytes));
  }
}
