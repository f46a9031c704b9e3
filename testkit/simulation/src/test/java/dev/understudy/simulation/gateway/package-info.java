/** A gateway's pipelines and their Redis clients, as they run in the emulator. */
@NullMarked
package dev.understudy.simulation.gateway;

import org.jspecify.annotations.NullMarked;
