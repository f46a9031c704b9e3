/** The rows of consumer groups, and what consumers and nodes say to each other. */
@NullMarked
package dev.understudy.service.consumers;

import org.jspecify.annotations.NullMarked;
