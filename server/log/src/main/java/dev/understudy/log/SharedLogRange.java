package dev.understudy.log;

/**
 * A part of the log that many partitions read together.
 *
 * @param endPlace each gets its entries that lie before this {@link PartitionLog#placeOf place}
 * @param bytesPerTurn how much more they are given in one turn of the loop than the log grew. The
 *     busier the loop is, the longer its turns are, and so the less of its time this takes.
 */
public record SharedLogRange(long endPlace, int bytesPerTurn) {}
