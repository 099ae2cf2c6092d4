/** Who may connect: TLS for clients, mutual TLS between servers, and the tokens that carry clients' rights. */
@NullMarked
package dev.hawser.server.host.security;

import org.jspecify.annotations.NullMarked;
