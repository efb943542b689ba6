//! Reading and writing Protocol Buffers' wire format in place, without allocating.

use forkwood_trees::{Code, Error, Field, Result};
use prost::encoding::{decode_varint, encode_varint};

pub fn malformed(why: &str) -> Error {
    Code::InvalidArgument.because(format!("malformed message: {why}"))
}

#[derive(Clone, Copy)]
pub enum Value<'a> {
    Absent,
    Varint(u64),
    Fixed(&'a [u8]),
    Bytes(&'a [u8]),
}

impl<'a> Value<'a> {
    pub fn is_present(self) -> bool {
        !matches!(self, Self::Absent)
    }

    pub fn uint(self) -> Result<u64> {
        match self {
            Self::Absent => Ok(0),
            Self::Varint(value) => Ok(value),
            _ => Err(malformed("expected an integer")),
        }
    }

    pub fn bytes(self) -> Result<&'a [u8]> {
        match self {
            Self::Absent => Ok(&[]),
            Self::Bytes(bytes) => Ok(bytes),
            _ => Err(malformed("expected bytes or a message")),
        }
    }

    pub fn field(self) -> Result<Field> {
        field_from_bytes(self.bytes()?)
    }

    pub fn packed(self) -> Result<&'a [[u8; 32]]> {
        match self.bytes()?.as_chunks() {
            (fields, []) => Ok(fields),
            _ => Err(malformed("packed fields take 32 bytes each")),
        }
    }

    pub fn fields(self) -> Result<Vec<Field>> {
        Ok(self.packed()?.iter().copied().map(Field::new).collect())
    }

    pub fn message<M: prost::Message + Default>(self) -> Result<M> {
        M::decode(self.bytes()?).map_err(|error| malformed(&error.to_string()))
    }
}

pub fn field_from_bytes(bytes: &[u8]) -> Result<Field> {
    match bytes.try_into() {
        Ok(bytes) => Ok(Field::new(bytes)),
        Err(_) if bytes.is_empty() => Ok(Field::ZERO),
        Err(_) => Err(malformed("a field takes 32 bytes")),
    }
}

/// Takes the next tag and its value off the front of `rest`.
#[inline]
pub fn next<'a>(rest: &mut &'a [u8]) -> Result<(u64, Value<'a>)> {
    fn varint(rest: &mut &[u8]) -> Result<u64> {
        decode_varint(rest).map_err(|_| malformed("bad varint"))
    }
    fn take<'a>(rest: &mut &'a [u8], count: u64) -> Result<&'a [u8]> {
        let taken = usize::try_from(count).ok().and_then(|count| rest.split_off(..count));
        taken.ok_or_else(|| malformed("it is cut short"))
    }
    let key = varint(rest)?;
    let value = match key & 7 {
        0 => Value::Varint(varint(rest)?),
        1 => Value::Fixed(take(rest, 8)?),
        2 => Value::Bytes(varint(rest).and_then(|count| take(rest, count))?),
        5 => Value::Fixed(take(rest, 4)?),
        _ => return Err(malformed("unknown wire type")),
    };
    Ok((key >> 3, value))
}

/// The last value of each of the tags 1 to `N`. A later version's responses may have others.
#[inline]
pub fn parse<const N: usize>(message: &[u8]) -> Result<[Value<'_>; N]> {
    parse_with(message, |_| Ok(()))
}

/// Like [`parse`], for requests: to skip a field would be to do something else than was asked.
#[inline]
pub fn parse_exactly<const N: usize>(message: &[u8]) -> Result<[Value<'_>; N]> {
    parse_with(message, |tag| Err(unknown_field(tag)))
}

fn unknown_field(tag: u64) -> Error {
    malformed(&format!("this server does not know its field {tag}"))
}

#[inline]
fn parse_with<const N: usize>(
    mut message: &[u8],
    on_unknown: impl Fn(u64) -> Result<()>,
) -> Result<[Value<'_>; N]> {
    let mut values = [Value::Absent; N];
    while !message.is_empty() {
        let (tag, value) = next(&mut message)?;
        match values.get_mut(tag.wrapping_sub(1) as usize) {
            Some(slot) => *slot = value,
            None => on_unknown(tag)?,
        }
    }
    Ok(values)
}

/// The one tag of a message that is a `oneof`.
#[inline]
pub fn one_of(mut message: &[u8]) -> Result<(u64, Value<'_>)> {
    let only = next(&mut message)?;
    if message.is_empty() { Ok(only) } else { Err(malformed("a oneof holds one value")) }
}

/// Visits every value of a repeated tag.
#[inline]
pub fn each<'a>(
    mut message: &'a [u8],
    tag: u64,
    mut visit: impl FnMut(Value<'a>) -> Result<()>,
) -> Result<()> {
    while !message.is_empty() {
        match next(&mut message)? {
            (found, value) if found == tag => visit(value)?,
            _ => {}
        }
    }
    Ok(())
}

/// Decodes a repeated message, and gives up at the first beyond `limit`.
pub fn list<'a, T>(
    message: &'a [u8],
    tag: u64,
    limit: usize,
    decode: impl Fn(&'a [u8]) -> Result<T>,
) -> Result<Vec<T>> {
    let mut found = Vec::with_capacity(limit.min(16));
    each(message, tag, |value| {
        if found.len() == limit {
            return Err(malformed(&format!("a list is longer than its limit of {limit}")));
        }
        found.push(decode(value.bytes()?)?);
        Ok(())
    })?;
    Ok(found)
}

/// Decodes a repeated 64-bit integer of fixed width, packed or not.
pub fn numbers<T>(message: &[u8], tag: u64, convert: impl Fn(u64) -> T) -> Result<Vec<T>> {
    let mut found = Vec::new();
    each(message, tag, |value| match value {
        Value::Fixed(bytes) | Value::Bytes(bytes) if bytes.len() % 8 == 0 => {
            found.extend(bytes.as_chunks().0.iter().map(|n| convert(u64::from_le_bytes(*n))));
            Ok(())
        }
        _ => Err(malformed("expected 64-bit integers")),
    })?;
    Ok(found)
}

/// Appends to a message. But for [`Writer::message`], tags are below 16, so a key is one byte.
pub struct Writer(pub Vec<u8>);

impl Writer {
    #[inline]
    pub fn uint(&mut self, tag: u8, value: u64) {
        self.0.push(tag << 3);
        encode_varint(value, &mut self.0);
    }

    /// Exactly this many bytes must follow.
    #[inline]
    pub fn start(&mut self, tag: u8, bytes: usize) {
        self.0.push(tag << 3 | 2);
        encode_varint(bytes as u64, &mut self.0);
        self.0.reserve(bytes);
    }

    #[inline]
    pub fn bytes(&mut self, tag: u8, bytes: &[u8]) {
        self.start(tag, bytes.len());
        self.0.extend_from_slice(bytes);
    }

    #[inline]
    pub fn fields<'a>(&mut self, tag: u8, fields: impl ExactSizeIterator<Item = &'a Field>) {
        self.start(tag, 32 * fields.len());
        fields.for_each(|field| self.0.extend_from_slice(field.as_bytes()));
    }

    pub fn numbers(&mut self, tag: u8, numbers: impl ExactSizeIterator<Item = u64>) {
        self.start(tag, 8 * numbers.len());
        numbers.for_each(|number| self.0.extend_from_slice(&number.to_le_bytes()));
    }

    pub fn message(&mut self, tag: u8, message: &impl prost::Message) {
        prost::encoding::message::encode(tag.into(), message, &mut self.0);
    }

    /// Writes a message whose length is known only afterwards, and is below 256 MiB. A long one
    /// gets a varint padded to four bytes, which saves moving it.
    #[inline]
    pub fn nested(&mut self, tag: u8, write: impl FnOnce(&mut Self)) {
        match tag {
            ..16 => self.0.extend_from_slice(&[tag << 3 | 2, 0, 0, 0, 0]),
            _ => self.0.extend_from_slice(&[tag << 3 | 0x82, tag >> 4, 0, 0, 0, 0]),
        }
        let start = self.0.len();
        write(self);
        let length = self.0.len() - start;
        assert!(length < 1 << 28, "the limits on requests bound every message");
        if length < 0x80 {
            self.0[start - 4] = length as u8;
            self.0.drain(start - 3..start);
        } else {
            let digit = |shift: u32| (length >> shift) as u8 | 0x80;
            let padded = [digit(0), digit(7), digit(14), (length >> 21) as u8];
            self.0[start - 4..start].copy_from_slice(&padded);
        }
    }
}
