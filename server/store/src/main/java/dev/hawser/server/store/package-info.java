/**
 * One group of shares on one server. {@code state} is what every replica computes from the log, {@code ledger} its
 * memory of outcomes, and {@code leader} and {@code turns} what the leading replica does besides.
 */
@NullMarked
package dev.hawser.server.store;

import org.jspecify.annotations.NullMarked;
