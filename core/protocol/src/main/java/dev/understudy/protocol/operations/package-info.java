/** What operators and managers say to each other. */
@NullMarked
package dev.understudy.protocol.operations;

import org.jspecify.annotations.NullMarked;
