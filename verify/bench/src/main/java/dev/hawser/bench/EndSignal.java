package dev.hawser.bench;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** The signal that ends a run early. SIGINT and SIGTERM would not do, as they often go to the drivers and servers too. */
final class EndSignal {
    private EndSignal() {}

    /** Uses reflection, as the JDK has no other API for signals, and the compiler's warning about this one cannot be suppressed. */
    static void handleWith(Runnable action) {
        try {
            Class<?> signal = Class.forName("sun.misc.Signal");
            Class<?> handler = Class.forName("sun.misc.SignalHandler");
            MethodHandle run = MethodHandles.publicLookup()
                    .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
                    .bindTo(action);
            signal.getMethod("handle", signal, handler)
                    .invoke(
                            null,
                            signal.getConstructor(String.class).newInstance("USR1"),
                            MethodHandleProxies.asInterfaceInstance(
                                    handler, MethodHandles.dropArguments(run, 0, signal)));
        } catch (ReflectiveOperationException noSuchSignal) {
            // This system has none, so runs last as long as planned.
        }
    }
}
