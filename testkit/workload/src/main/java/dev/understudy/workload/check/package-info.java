/** Judges histories against the single-machine service. */
@NullMarked
package dev.understudy.workload.check;

import org.jspecify.annotations.NullMarked;
