/** The rows that hold a service's events, and what clients and nodes say about them. */
@NullMarked
package dev.understudy.service.events;

import org.jspecify.annotations.NullMarked;
