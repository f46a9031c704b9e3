/** How clients learn from the managers where partitions are. */
@NullMarked
package dev.understudy.protocol.routes;

import org.jspecify.annotations.NullMarked;
