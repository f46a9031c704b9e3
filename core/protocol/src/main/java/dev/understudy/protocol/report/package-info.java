/** What nodes and managers say to each other. */
@NullMarked
package dev.understudy.protocol.report;

import org.jspecify.annotations.NullMarked;
