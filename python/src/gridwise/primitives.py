"""What the standard library lacks to check a revocation. Nothing here touches a secret key.

The libraries for these two are compiled, and the package needs only pure Python. tests/test_primitives.py has the
published vectors.
"""

import hashlib
import struct

PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE = -121665 * pow(121666, -1, PRIME) % PRIME
BASE = bytes([0x58] + [0x66] * 31)

Point = tuple[int, int, int]


def is_signed(key: bytes, message: bytes, signature: bytes) -> bool:
    """Ed25519, by RFC 8032."""
    base, public, nonce = _point(BASE), _point(key), _point(signature[:32])
    scalar = int.from_bytes(signature[32:], "little")
    if not (base and public and nonce) or len(signature) != 64 or scalar >= ORDER:
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little") % ORDER
    left, right = _times(scalar, base), _add(nonce, _times(challenge, public))
    return all((left[axis] * right[2] - right[axis] * left[2]) % PRIME == 0 for axis in (0, 1))


def _point(code: bytes) -> Point | None:
    sign, y = divmod(int.from_bytes(code, "little"), 2**255)
    square = (y * y - 1) * pow(CURVE * y * y + 1, -1, PRIME) % PRIME
    root = pow(square, (PRIME + 3) // 8, PRIME)
    turned = root * pow(2, (PRIME - 1) // 4, PRIME) % PRIME
    roots = [x for x in (root, -root % PRIME, turned, -turned % PRIME) if x * x % PRIME == square]
    return next(((x, y, 1) for x in roots if x % 2 == sign and y < PRIME and len(code) == 32), None)


def _add(one: Point, other: Point) -> Point:
    (x1, y1, z1), (x2, y2, z2) = one, other
    z, xx, yy = z1 * z2 % PRIME, x1 * x2 % PRIME, y1 * y2 % PRIME
    skew = CURVE * xx * yy % PRIME
    less, more = z * z - skew, z * z + skew
    return z * less * (x1 * y2 + y1 * x2) % PRIME, z * more * (yy + xx) % PRIME, less * more % PRIME


def _times(scalar: int, point: Point) -> Point:
    total = (0, 1, 1)
    for bit in f"{scalar:b}":
        total = _add(total, total)
        total = _add(total, point) if bit == "1" else total
    return total


FIRST_WORDS = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
SHUFFLE = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
CHUNK_START, CHUNK_END, ROOT, CONTEXT, MATERIAL = 1, 2, 8, 32, 64


def derive_key(context: str, material: bytes) -> bytes:
    """BLAKE3's, for up to 1,024 bytes."""
    return struct.pack("<8I", *_chunk(_chunk(FIRST_WORDS, context.encode(), CONTEXT), material, MATERIAL))


def _chunk(chain: tuple[int, ...], data: bytes, mode: int) -> tuple[int, ...]:
    if len(data) > 1024:
        raise ValueError("more than one chunk of BLAKE3")
    for start in range(0, len(data) or 1, 64):
        block = data[start : start + 64]
        flags = mode | CHUNK_START * (start == 0) | (CHUNK_END | ROOT) * (start + 64 >= len(data))
        state = [*chain, *FIRST_WORDS[:4], 0, 0, len(block), flags]
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        for _ in range(7):
            for step in range(8):
                # Four columns, then four diagonals.
                a, b, c, d = (4 * row + (step + row * (step // 4)) % 4 for row in range(4))
                first, second = words[2 * step : 2 * step + 2]
                mixes = (a, b, d, first, 16), (c, d, b, 0, 12), (a, b, d, second, 8), (c, d, b, 0, 7)
                for total, added, turned, word, bits in mixes:
                    state[total] = (state[total] + state[added] + word) % 2**32
                    mixed = state[turned] ^ state[total]
                    state[turned] = (mixed >> bits | mixed << 32 - bits) % 2**32
            words = tuple(words[index] for index in SHUFFLE)
        chain = tuple(state[index] ^ state[index + 8] for index in range(8))
    return chain
