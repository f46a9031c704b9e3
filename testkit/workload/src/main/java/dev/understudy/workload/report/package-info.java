/** What a run measured, and whether that was good enough. */
@NullMarked
package dev.understudy.workload.report;

import org.jspecify.annotations.NullMarked;
