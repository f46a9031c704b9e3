package dev.understudy.raft;

import dev.understudy.env.Address;

/**
 * One manager's place in the group. A seat belongs to a disk: a manager that returns with another
 * disk has forgotten its promises, so it gets a new seat as a learner.
 *
 * @param disk the id that the manager's directory was given, or 0 until the manager first answers
 * @param voter false for a learner, which the leader promotes once it has caught up
 */
public record Seat(int id, Address address, long disk, boolean voter) {}
