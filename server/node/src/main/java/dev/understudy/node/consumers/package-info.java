/**
 * Hands the events of the partitions that a loop leads to the consumers of each group. Only
 * positions and set-aside events are stored. A successor starts from those, so whatever else is
 * lost with a term costs a repeated delivery.
 */
@NullMarked
package dev.understudy.node.consumers;

import org.jspecify.annotations.NullMarked;
