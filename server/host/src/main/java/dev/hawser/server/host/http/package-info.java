/** Serves HTTP and JSON. Each connection gets a client inside this process, so that it has the promises, rights and limits of any other. */
@NullMarked
package dev.hawser.server.host.http;

import org.jspecify.annotations.NullMarked;
