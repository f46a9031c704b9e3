/** Where a backup's files are kept: in a directory, or in a bucket of an object store. */
@NullMarked
package dev.understudy.cli.backup.storage;

import org.jspecify.annotations.NullMarked;
