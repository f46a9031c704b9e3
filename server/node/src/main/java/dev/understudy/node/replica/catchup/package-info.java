/** Brings a replica that is behind up to date, at a pace that spares the others. */
@NullMarked
package dev.understudy.node.replica.catchup;

import org.jspecify.annotations.NullMarked;
