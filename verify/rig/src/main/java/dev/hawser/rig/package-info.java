/**
 * The means to harm a local cluster and its clients, and to look at it as an operator would. Faults are made with
 * signals, files and sockets, and never with a server's help.
 *
 * <p>Torture and audit both use it. Each chooses its own faults and its own load, and has its own judge, so nothing here
 * knows what a client sent or got back.
 */
@NullMarked
package dev.hawser.rig;

import org.jspecify.annotations.NullMarked;
