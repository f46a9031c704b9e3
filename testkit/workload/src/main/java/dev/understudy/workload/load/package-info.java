/** Drives a scenario's requests through clients, in the emulator and for real. */
@NullMarked
package dev.understudy.workload.load;

import org.jspecify.annotations.NullMarked;
