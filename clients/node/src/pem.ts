const BLOCK = /-----BEGIN ([A-Z0-9 ]{1,40})-----[A-Za-z0-9+/=\s]*-----END \1-----/g;
/** What is left of a mark. Other text between blocks is a comment, as OpenSSL writes them. */
const FRAGMENT = /-----[BE]|-$|(BEGIN|END) [A-Z0-9 ]{0,40}CERTIFICATE/;
const LINE_END = /[ \t]*[\r\n]\s*/g;

/** Gives every block on lines of its own, or throws. OpenSSL would skip one whose marks share a line. */
export function certificatesIn(pem: Buffer): Buffer {
  const text = pem.toString("latin1");
  const blocks = text.match(BLOCK);
  if (FRAGMENT.test(text.replace(BLOCK, "\n"))) {
    throw new TypeError("The CA (ca, or LANDFALL_CA) has a certificate that is cut short or damaged. Copy it again.");
  }
  if (blocks === null) {
    throw new TypeError("The CA (ca, or LANDFALL_CA) holds no certificate. Give the cluster's ca.crt.");
  }
  return Buffer.from(blocks.join("\n").replace(LINE_END, "\n") + "\n", "latin1");
}
