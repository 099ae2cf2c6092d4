package dev.hawser.server.host;

/** Sets up the SLF4J provider that Hawser's own programs ship with. Must run before the first logger is made. */
public final class Logging {
    private static final String PREFIX = "org.slf4j.simpleLogger.";

    private Logging() {}

    /** Logs Hawser at the level, and libraries only when something is wrong, unless debugging.  */
    public static void configure(String level) {
        boolean debugging = level.equals("debug") || level.equals("trace");
        System.getProperties().putIfAbsent("slf4j.provider", MutingLogProvider.class.getName());
        // SLF4J would announce that choice at every start.
        System.getProperties().putIfAbsent("slf4j.internal.verbosity", "WARN");
        setDefault("defaultLogLevel", "warn");
        System.setProperty(PREFIX + "log.dev.hawser", level);
        // MicroRaft warns of every election and missed heartbeat, which are routine.
        System.setProperty(PREFIX + "log.io.microraft", debugging ? "info" : "error");
        // Commands report a lost connection themselves, and those that make faults run thousands of clients.
        System.setProperty(PREFIX + "log.dev.hawser.client.connection.Connection", debugging ? level : "error");
        // Netty warns on a machine that has only a loopback, though it does as well with a random id.
        setDefault("log.io.netty.util.internal.MacAddressUtil", "error");
        // It also warns whenever it closes a TLS link to a process that has vanished, which is routine.
        setDefault("log.io.netty.handler.ssl.SslHandler", "error");
        setDefault("showDateTime", "true");
        setDefault("dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
        setDefault("showShortLogName", "true");
    }

    private static void setDefault(String name, String value) {
        System.getProperties().putIfAbsent(PREFIX + name, value);
    }
}
