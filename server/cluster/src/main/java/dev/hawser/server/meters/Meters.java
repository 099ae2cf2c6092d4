package dev.hawser.server.meters;

/** Takes measurements that no later report could recover. Any thread may call it, and it never blocks. */
public interface Meters {
    /** For a server that nobody monitors. */
    Meters NONE = new Meters() {
        @Override
        public void time(Timing timing, long micros) {}

        @Override
        public void time(Trace.Stage stage, String label, long micros) {}

        @Override
        public void count(Access access) {}
    };

    void time(Timing timing, long micros);

    /** Takes a sample from a {@link Trace}. The label is a client's, and may be anything. */
    void time(Trace.Stage stage, String label, long micros);

    void count(Access access);

    /** What is timed. */
    enum Timing {
        /** One fsync of the write-ahead log. */
        LOG_FSYNC,
        /** From a leader's proposal until it is durable on a majority, and about to be applied. */
        REPLICATION_ROUND,
        /** From a gateway's taking an attempt until it confirms the commit. */
        GATEWAY_COMMIT
    }

    /** What is counted of those who come to a gateway. */
    enum Access {
        REFUSED_LOGIN,
        FORBIDDEN_REQUEST,
        ADMIN_COMMAND,
        DELETED_SHARE,
        /** The one admin command that programs repeat all day. */
        STATUS_COMMAND
    }
}
