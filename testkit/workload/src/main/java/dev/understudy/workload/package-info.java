/** Scenarios, load, reports, histories and their checks. */
@NullMarked
package dev.understudy.workload;

import org.jspecify.annotations.NullMarked;
