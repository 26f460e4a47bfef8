package io.landfall.server.calls;

import com.google.protobuf.Message;

/// What a large call holds of its node: a place in its tenant's window, and a charge for its decoded request. It
/// gives back early what it no longer needs. Any thread may call.
public interface Holding {
    /// That of a small call.
    Holding NONE = new Holding() {
        @Override
        public void keepsOnly(Message objects, int submitBytes) {}

        @Override
        public boolean tryToKeepAll() {
            return true;
        }

        @Override
        public void waits() {}
    };

    /// The rest of its request has become garbage.
    ///
    /// @param submitBytes the length of the encoded transaction that it is submitting, or 0
    void keepsOnly(Message objects, int submitBytes);

    /// Before it decodes its request again. Says whether there is room for that.
    boolean tryToKeepAll();

    /// It begins to wait for other calls. They may be behind it in the window, so it gives up its place.
    void waits();
}
