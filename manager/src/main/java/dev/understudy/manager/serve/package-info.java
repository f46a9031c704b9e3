/** The managers' side of their connections to nodes, clients and operators. */
@NullMarked
package dev.understudy.manager.serve;

import org.jspecify.annotations.NullMarked;
