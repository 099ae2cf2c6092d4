package dev.hawser.client.threads;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * Reports what the application's listeners throw, errors included. None of it is passed on: it would reach the caller of
 * a transaction that has committed, or break off the loop's work half way.
 */
public final class ListenerFailures {
    private static final Logger LOG = LoggerFactory.getLogger(ListenerFailures.class);

    private ListenerFailures() {}

    public static void report(String message, Throwable failure) {
        if (LOG instanceof NOPLogger) {
            // Without a provider SLF4J drops everything. The JDK's own logger prints to standard error.
            System.getLogger(ListenerFailures.class.getName()).log(System.Logger.Level.ERROR, message, failure);
        } else {
            LOG.error(message, failure);
        }
    }
}
