package dev.understudy.inbox;

/** One message in an inbox. */
public record Message(long id, String body, boolean read) {}
