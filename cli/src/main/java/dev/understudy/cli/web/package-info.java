/** Metrics, health checks and the status page, over HTTP. */
@NullMarked
package dev.understudy.cli.web;

import org.jspecify.annotations.NullMarked;
