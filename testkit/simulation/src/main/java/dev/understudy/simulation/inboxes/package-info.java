/** The inbox in the form of each kind of service, so that its checks apply to all of them. */
@NullMarked
package dev.understudy.simulation.inboxes;

import org.jspecify.annotations.NullMarked;
