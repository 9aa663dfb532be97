//! A clue: a few bytes that a text must hold if it is to pass some test, which can be sought without decompressing it.
//!
//! The search is shift-or (Baeza-Yates and Gonnet, 1992). Its steps compose, so a symbol of eight bytes costs what one byte does.

const STRIDE_BYTES_MAX: usize = 8;

#[derive(Clone)]
pub struct Clue {
    len: usize,
    strides: Box<[Stride; 256]>,
}

/// What up to eight bytes do to a [`Seeker`].
#[derive(Clone, Copy, Default)]
pub struct Stride {
    /// Bit n is set if the clue's first n + 1 bytes cannot end here.
    misfits: u32,
    bytes: u16,
    /// Not 0 if one of them may be part of a spelling that the clue's positions cannot describe.
    doubts: u16,
}

/// The state of a search.
#[derive(Clone, Copy)]
pub struct Seeker {
    misfits: u32,
    /// The bits that have been set after every stride.
    always: u32,
    doubts: u16,
}

impl Clue {
    /// With the eight bytes of a symbol, it fills a `u32`.
    pub const BYTES_MAX: usize = 24;

    /// For a text that holds some characters in a row, each of which is given with all its spellings. `None` if there are none.
    pub fn new(characters: impl IntoIterator<Item = Vec<char>>) -> Option<Self> {
        let (mut fits, mut doubts, mut len) = ([0u32; 256], [0; 256], 0);
        for spellings in characters {
            let width = spellings.iter().map(|it| it.len_utf8()).min()?;
            if len + width > Self::BYTES_MAX {
                break;
            }
            for spelling in spellings {
                match spelling.encode_utf8(&mut [0; 4]).as_bytes() {
                    // Such as the Kelvin sign, for a k.
                    longer @ [.., last] if longer.len() > width => doubts[usize::from(*last)] = 1,
                    bytes => (len..).zip(bytes).for_each(|(at, &byte)| fits[usize::from(byte)] |= 1 << at),
                }
            }
            len += width;
        }
        // Beyond the clue's end everything fits, so a match is still to be seen after the rest of its stride.
        let stride =
            |byte: usize| Stride { misfits: !fits[byte] & ((1 << len) - 1), bytes: 1, doubts: doubts[byte] };
        (len > 0).then(|| Self { len, strides: Box::new(std::array::from_fn(stride)) })
    }

    /// A longer one rules more out.
    pub fn size_bytes(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn of_byte(&self, byte: u8) -> Stride {
        self.strides[usize::from(byte)]
    }

    pub fn of_symbol(&self, bytes: &[u8]) -> Stride {
        assert!(bytes.len() <= STRIDE_BYTES_MAX);
        bytes.iter().map(|&byte| self.of_byte(byte)).fold(Stride::default(), |all, one| Stride {
            misfits: all.misfits << 1 | one.misfits,
            bytes: all.bytes + 1,
            doubts: all.doubts | one.doubts,
        })
    }

    /// The state after `text`.
    pub fn seek(&self, text: &[u8]) -> Seeker {
        let mut seeker = Seeker { misfits: u32::MAX, always: u32::MAX, doubts: 0 };
        text.iter().for_each(|&byte| seeker.take(self.of_byte(byte)));
        seeker
    }

    /// False only if the text that `seeker` has taken surely lacks the clue.
    #[inline]
    pub fn may_be_in(&self, seeker: Seeker) -> bool {
        !seeker.always >> (self.len - 1) != 0 || seeker.doubts != 0
    }
}

impl Seeker {
    #[inline(always)]
    pub fn take(&mut self, stride: Stride) {
        self.misfits = self.misfits.wrapping_shl(stride.bytes.into()) | stride.misfits;
        self.always &= self.misfits;
        self.doubts |= stride.doubts;
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn strides_of_any_length_find_what_a_plain_search_does(
        needle in "[abé]{1,4}|a{20,30}",
        text in "[abé]{0,40}|a{18,40}b{0,9}",
        stride_bytes in 1..=STRIDE_BYTES_MAX,
    ) {
        let clue = Clue::new(needle.chars().map(|it| vec![it])).unwrap();
        let mut seeker = clue.seek(b"");
        text.as_bytes().chunks(stride_bytes).for_each(|symbol| seeker.take(clue.of_symbol(symbol)));
        assert_eq!(clue.may_be_in(seeker), text.contains(&needle[..clue.size_bytes()]));
    }
}
