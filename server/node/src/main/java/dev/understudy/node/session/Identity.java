package dev.understudy.node.session;

import dev.understudy.env.Address;

/** What a node was started with, and tells the managers of itself. */
record Identity(byte[] schema, int loops, int rack, Address address) {}
