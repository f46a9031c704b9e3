/** What clients sent and got back, in memory and in JSON Lines. */
@NullMarked
package dev.understudy.workload.history;

import org.jspecify.annotations.NullMarked;
