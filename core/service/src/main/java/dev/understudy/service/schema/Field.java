package dev.understudy.service.schema;

/** A parameter, a record's component, an enum's constant, or what a container holds. */
public record Field(String name, Shape shape) {}
