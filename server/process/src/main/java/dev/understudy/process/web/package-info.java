/** The HTTP server, and metrics in Prometheus's format. */
@NullMarked
package dev.understudy.process.web;

import org.jspecify.annotations.NullMarked;
