package dev.hawser.server.host;

import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.NOP_FallbackServiceProvider;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Stands in front of the SLF4J provider on the class path, which has no filters, so that one thread can be muted. */
public final class MutingLogProvider implements SLF4JServiceProvider {
    private static final ThreadLocal<Boolean> MUTED = ThreadLocal.withInitial(() -> false);

    private final SLF4JServiceProvider real =
            ServiceLoader.load(SLF4JServiceProvider.class).findFirst().orElseGet(NOP_FallbackServiceProvider::new);

    /** Tells whether this class stands in front of the process's loggers. In an application's process it does not. */
    static boolean isInUse() {
        return LoggerFactory.getLogger(MutingLogProvider.class) instanceof MutingLogger;
    }

    /** Says whether to drop what this thread logs from now on. */
    static void setMuted(boolean isMuted) {
        MUTED.set(isMuted);
    }

    /** Drops what this thread logs during the task. */
    static void muted(Callable<?> task) throws Exception {
        MUTED.set(true);
        try {
            task.call();
        } finally {
            MUTED.remove();
        }
    }

    @Override
    public void initialize() {
        real.initialize();
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return name -> new MutingLogger(real.getLoggerFactory().getLogger(name));
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return real.getMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return real.getMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return real.getRequestedApiVersion();
    }

    /** It is not muted by its levels, as some libraries ask for those once and keep the answer. */
    @SuppressWarnings("serial") // A logger is serialised as its name alone.
    private static final class MutingLogger extends LegacyAbstractLogger {
        private final transient Logger real;

        MutingLogger(Logger real) {
            this.real = real;
            name = real.getName();
        }

        @Override
        protected void handleNormalizedLoggingCall(
                Level level,
                @Nullable Marker marker,
                String pattern,
                Object @Nullable [] arguments,
                @Nullable Throwable cause) {
            if (!MUTED.get()) {
                real.atLevel(level).setCause(cause).log(pattern, arguments == null ? new Object[0] : arguments);
            }
        }

        @Override
        protected @Nullable String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        public boolean isTraceEnabled() {
            return real.isTraceEnabled();
        }

        @Override
        public boolean isDebugEnabled() {
            return real.isDebugEnabled();
        }

        @Override
        public boolean isInfoEnabled() {
            return real.isInfoEnabled();
        }

        @Override
        public boolean isWarnEnabled() {
            return real.isWarnEnabled();
        }

        @Override
        public boolean isErrorEnabled() {
            return real.isErrorEnabled();
        }
    }
}
