/**
 * Shows a service another real time and other static fields, so that a use of them comes to light.
 */
@NullMarked
package dev.understudy.workload.clock;

import org.jspecify.annotations.NullMarked;
