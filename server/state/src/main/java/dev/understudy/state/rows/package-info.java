/** Groups of ordered rows in memory, packed into arrays. */
@NullMarked
package dev.understudy.state.rows;

import org.jspecify.annotations.NullMarked;
