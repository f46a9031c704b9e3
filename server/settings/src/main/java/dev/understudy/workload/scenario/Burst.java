package dev.understudy.workload.scenario;

/** Extra writes, spread evenly over the busiest users. */
public record Burst(long atNanos, long forNanos, double rate, int users) {}
