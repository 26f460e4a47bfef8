package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
/// Which call of the application a request comes from. Either number is 0 if the application did not say.
///
/// @param call tells one call, with all its resends and attempts, from a second delivery of the same request
/// @param request a hash of the application's fingerprint of the request that it serves under this name

public record CallOrigin(int call, long request) {
    public static final CallOrigin NONE = new CallOrigin(0, 0);

    /// Whether a name that is bound to that fingerprint belongs to another request.
    public boolean differsFrom(long boundRequest) {
        return request != 0 && boundRequest != 0 && request != boundRequest;
    }

    public Encoder write(Encoder out) {
        return out.fixedInt(call).number(request);
    }

    public static void skip(Decoder in) {
        in.skip(Integer.BYTES);
        in.skipNumbers(1);
    }

    public static CallOrigin read(Decoder in) {
        return new CallOrigin(in.fixedInt(), in.number());
    }
}
