package dev.hawser.torture.workload;

import org.slf4j.LoggerFactory;

/** A line from a client process to the process that started it. */
public record Notice(Kind kind, String text) {
    /** What has happened. But for a failure, the text is the id of a transaction that writes. */
    public enum Kind {
        /** Is told before anything is sent, so that the id outlives its sender. */
        BEGAN,
        COMMITTED,
        ABORTED,
        REFUSED,
        UNKNOWN,
        /** The library did what it should never do. */
        FAILED
    }

    public static Notice parse(String line) {
        int space = line.indexOf(' ');
        return new Notice(Kind.valueOf(line.substring(0, space)), line.substring(space + 1));
    }

    static void tell(Kind kind, Object subject) {
        System.out.println(kind + " " + subject.toString().replace('\n', ' '));
    }

    static void fail(Throwable failure) {
        LoggerFactory.getLogger(Notice.class).error("The workload failed", failure);
        tell(Kind.FAILED, failure);
    }
}
