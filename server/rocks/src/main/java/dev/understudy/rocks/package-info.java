/** Moves the states that releases up to 0.4 kept in RocksDB into the disk store. */
@NullMarked
package dev.understudy.rocks;

import org.jspecify.annotations.NullMarked;
