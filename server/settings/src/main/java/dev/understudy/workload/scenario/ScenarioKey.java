package dev.understudy.workload.scenario;

/**
 * One key of a scenario file.
 *
 * @param otherwise the value if the key is left out. The writer leaves out such values.
 */
record ScenarioKey<T>(String name, Form<T> form, T otherwise) {}
