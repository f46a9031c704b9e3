/** Notices stopped states, faulty disks and slow members, and counts what replicas do. */
@NullMarked
package dev.understudy.node.replica.health;

import org.jspecify.annotations.NullMarked;
