package io.landfall.system;

@WithConvoys
class ClientInConvoysTest extends ClientTest {
    /// It needs spread leaders. Without the annotation it is no test here.
    @Override
    void callsGoStraightToTheirLeadersOnceThoseAreKnown() {}
}
