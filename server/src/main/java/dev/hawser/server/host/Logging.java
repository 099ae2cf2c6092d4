package dev.hawser.server.host;

/** Sets up the SLF4J provider that Hawser's own programs ship with. Must run before the first logger is made. */
public final class Logging {
    private Logging() {}

    /** Logs Hawser at the level, and libraries only when something is wrong, unless debugging. System properties win. */
    public static void configure(String level) {
        boolean debugging = level.equals("debug") || level.equals("trace");
        setDefault("defaultLogLevel", "warn");
        setDefault("log.dev.hawser", level);
        // MicroRaft warns of every election and missed heartbeat, which are routine.
        setDefault("log.io.microraft", debugging ? "info" : "error");
        setDefault("showDateTime", "true");
        setDefault("dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
        setDefault("showShortLogName", "true");
    }

    private static void setDefault(String name, String value) {
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger." + name, value);
    }
}
