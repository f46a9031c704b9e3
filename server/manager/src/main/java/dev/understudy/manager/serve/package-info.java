/** What the managers tell nodes, clients and operators. */
@NullMarked
package dev.understudy.manager.serve;

import org.jspecify.annotations.NullMarked;
