/**
 * The rows that the framework keeps beside a service's own: timers, kept messages and their
 * indexes.
 */
@NullMarked
package dev.understudy.service.rows;

import org.jspecify.annotations.NullMarked;
