/** Bounds on the requests that a node holds: what is taken, held back or refused. */
@NullMarked
package dev.understudy.node.replica.admission;

import org.jspecify.annotations.NullMarked;
