/** The on-disk store, on RocksDB. */
@NullMarked
package dev.understudy.rocks;

import org.jspecify.annotations.NullMarked;
