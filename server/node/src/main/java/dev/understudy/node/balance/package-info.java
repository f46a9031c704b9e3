/** Decides who leads what: primaries go where their calls would wait less, and come back. */
@NullMarked
package dev.understudy.node.balance;

import org.jspecify.annotations.NullMarked;
