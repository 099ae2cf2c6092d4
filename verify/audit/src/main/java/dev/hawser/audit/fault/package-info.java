/** What is done to the servers, the clients and the network between them. */
@NullMarked
package dev.hawser.audit.fault;

import org.jspecify.annotations.NullMarked;
