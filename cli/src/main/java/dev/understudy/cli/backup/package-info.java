/** Saving a serving cluster's data, loading it into another, and exporting it. */
@NullMarked
package dev.understudy.cli.backup;

import org.jspecify.annotations.NullMarked;
