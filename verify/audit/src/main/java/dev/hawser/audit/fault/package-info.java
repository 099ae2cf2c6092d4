/** Which faults strike the servers, the clients and the network, and when. {@link dev.hawser.rig} has the means. */
@NullMarked
package dev.hawser.audit.fault;

import org.jspecify.annotations.NullMarked;
