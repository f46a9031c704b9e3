package dev.understudy.node.session;

import dev.understudy.env.Address;
import dev.understudy.protocol.Rack;

/** What a node was started with, and tells the managers of itself. */
record NodeProfile(byte[] schema, int loops, Rack rack, Address address, boolean takesStreams) {}
