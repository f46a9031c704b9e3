package dev.understudy.protocol;

import dev.understudy.env.Address;

/** Where a node listens. */
public record NodeAddress(int node, Address address) {}
