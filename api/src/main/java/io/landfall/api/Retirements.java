package io.landfall.api;

/**
 * Each node notes among its admin calls when it learns that another has been retired. An audit can then tell whether a
 * node that no longer answers may have taken calls in its time.
 */
public final class Retirements {
    private static final String METHOD = "NodeRetired";

    private Retirements() {}

    public static AdminCall.Builder of(int node) {
        return AdminCall.newBuilder()
                .setMethod(METHOD)
                .setRequest(Integer.toString(node))
                .setResult("done");
    }

    public static boolean isOne(AdminCall call) {
        return call.getMethod().equals(METHOD);
    }

    public static boolean isOf(int node, AdminCall call) {
        return isOne(call) && call.getRequest().equals(Integer.toString(node));
    }
}
