package io.landfall.client;

import io.grpc.netty.shaded.io.netty.util.internal.logging.InternalLogger;
import io.grpc.netty.shaded.io.netty.util.internal.logging.InternalLoggerFactory;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps tokens out of gRPC's debug log, which prints every header and has no setting to hide one. Each connection asks
 * this factory for the logger of its frames. All other loggers are the application's own, unwrapped.
 */
final class TokenlessLoggers extends InternalLoggerFactory {
    private static final String FRAMES = "io.grpc.netty.shaded.io.grpc.netty.NettyClientHandler";
    private static final Pattern BEARER = Pattern.compile("Bearer [^\\s,\\]]+");

    private final InternalLoggerFactory usual;
    private final Method newInstance;

    private TokenlessLoggers(InternalLoggerFactory usual) throws NoSuchMethodException {
        this.usual = usual;
        newInstance = InternalLoggerFactory.class.getDeclaredMethod("newInstance", String.class);
        newInstance.setAccessible(true); // It is protected, and no public method asks a given factory.
    }

    static synchronized void install() {
        try {
            if (!(getDefaultFactory() instanceof TokenlessLoggers)) {
                setDefaultFactory(new TokenlessLoggers(getDefaultFactory()));
            }
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    protected InternalLogger newInstance(String name) {
        InternalLogger logger;
        try {
            logger = (InternalLogger) newInstance.invoke(usual, name);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
        return name.equals(FRAMES)
                ? (InternalLogger) Proxy.newProxyInstance(
                        InternalLogger.class.getClassLoader(),
                        new Class<?>[] {InternalLogger.class},
                        (proxy, method, arguments) -> method.invoke(logger, (Object[]) hidden(arguments)))
                : logger;
    }

    private static @Nullable Object hidden(@Nullable Object argument) {
        if (argument instanceof Object[] several) {
            return Arrays.stream(several).map(TokenlessLoggers::hidden).toArray();
        }
        Matcher token = BEARER.matcher(String.valueOf(argument));
        return !(argument instanceof Throwable) && token.find() ? token.replaceAll("Bearer [a secret]") : argument;
    }
}
