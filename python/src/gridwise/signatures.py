"""What it takes to check a revocation."""

import base64

from blake3 import blake3
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat


def has_signed(verifier: str, line: str) -> bool:
    statement, _, signature = line.rpartition(".")
    try:
        signed = base64.urlsafe_b64decode(signature + "==")
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(verifier)).verify(signed, statement.encode())
    except (ValueError, InvalidSignature):
        return False
    # The decoder skips stray characters, so one line could be spelt in endless ways.
    return base64.urlsafe_b64encode(signed).decode().rstrip("=") == signature


def key_serial(certificate: bytes) -> int:
    key = x509.load_der_x509_certificate(certificate).public_key()
    spki = key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return int.from_bytes(blake3(spki, derive_key_context="gridwise serial 1").digest(8), "big")
