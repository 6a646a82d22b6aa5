//! Compares the formats of the predefined datatypes between the sites, and refuses values whose formats differ.
//!
//! Byte order is not part of a format, and nor is a known value of `.true.`: Farlink converts both exactly.

use std::collections::BTreeMap;

use farlink_proto::RankSet;

use super::session::get_session;
use crate::abi::error::{Error, Result};
use crate::abi::{Comm, Datatype, ErrorClass, NAMED_TYPES, Primitive, fortran, get_abi, native};
use crate::loader::compute_library_checksum;

native::declare_functions! {
    fn get_packed_size = Pack_size(count: i32, datatype: Datatype, comm: Comm) -> (size: i32);
}

/// The rows of `NAMED_TYPES`, and one for `TypeSet::LIBRARY_SPECIFIC`.
const FORMAT_COUNT: usize = NAMED_TYPES.len() + 1;

/// A set of predefined datatypes, with one bit for each row of `NAMED_TYPES`.
#[derive(Clone, Copy, Debug, Default)]
pub struct TypeSet(u128);

impl TypeSet {
    /// Stands for each datatype whose format Farlink cannot tell. Only ranks with the same library agree on it.
    pub const LIBRARY_SPECIFIC: Self = Self::from_index(NAMED_TYPES.len());

    pub const fn from_index(index: usize) -> Self {
        Self(1 << index)
    }

    /// Returns the set of a Fortran `REAL` kind that has `width` bytes and at least `precision` decimal digits.
    pub fn from_real_kind(width: u64, precision: i64) -> Self {
        /// Up to this precision, gfortran selects the x87 format, and Intel Fortran selects binary128.
        const X87_PRECISION: i64 = 18;
        match width {
            ..=8 => Self::default(),
            _ if precision <= X87_PRECISION => Self::LIBRARY_SPECIFIC,
            _ => Self::from_index(NAMED_TYPES.iter().position(|row| row.0 == "MPI_REAL16").expect("it has a row")),
        }
    }

    pub fn unite(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Returns the set of `count` elements that each have this set.
    pub fn repeat(self, count: u64) -> Self {
        if count == 0 { Self::default() } else { self }
    }
}

/// The size of a datatype in bytes, or 0 if the library lacks the datatype, and a code for its representation.
type Format = [u32; 2];

/// Returns the code that distinguishes the representations of `primitive` with `size` bytes.
fn get_representation(primitive: Primitive, size: u32) -> u32 {
    use Primitive::*;
    const STANDARD: u32 = 0;
    const X87: u32 = 1;
    let is_long_double = matches!(primitive, LongFloat | LongComplex | IndexedLongFloat);
    let is_quadruple = matches!((primitive, size), (Float, 16) | (Complex | FloatPair, 32) | (ComplexPair, 64));
    match std::env::consts::ARCH {
        _ if primitive == Logical => fortran::is_true_value_ambiguous().into(),
        "x86_64" if is_long_double => X87,
        // A compiler option selects a pair of doubles or binary128.
        "powerpc64" if is_long_double || is_quadruple => compute_library_checksum(),
        _ => STANDARD,
    }
}

/// The formats of one rank, in the order of `NAMED_TYPES`.
pub struct Formats([Format; FORMAT_COUNT]);

impl Formats {
    /// `comm` must return errors, because a library may reject a datatype that its compilers lack.
    pub fn measure_formats(comm: Comm) -> Result<Self> {
        fortran::read_declared_true_value()?;
        let has_widened_fortran = fortran::has_widening_bindings();
        Ok(Self(std::array::from_fn(|index| {
            let Some(&(name, predefined, primitive)) = NAMED_TYPES.get(index) else {
                return [1, compute_library_checksum()];
            };
            let datatype = predefined.find_handle(get_abi().family).map(Datatype);
            let size = match name {
                "MPI_INTEGER" | "MPI_LOGICAL" if has_widened_fortran => 8,
                _ => datatype.and_then(|datatype| get_packed_size(1, datatype, comm).ok()).unwrap_or(0) as u32,
            };
            [size, get_representation(primitive, size)]
        })))
    }

    fn encode_formats(&self) -> Vec<u8> {
        self.0.as_flattened().iter().flat_map(|word| word.to_le_bytes()).collect()
    }

    fn decode_formats(bytes: &[u8]) -> Self {
        let words = bytes.as_chunks().0;
        Self(std::array::from_fn(|index| [0, 1].map(|field| u32::from_le_bytes(words[2 * index + field]))))
    }

    pub fn compute_checksum(&self) -> u32 {
        farlink_codec::compute_crc(&self.encode_formats())
    }

    /// Returns the datatypes that both ranks have, in different formats.
    fn find_differing_types(&self, other: &Self) -> TypeSet {
        let is_differing = |index: &usize| {
            let (own, other) = (self.0[*index], other.0[*index]);
            own != other && own[0] != 0 && other[0] != 0
        };
        (0..FORMAT_COUNT).filter(is_differing).map(TypeSet::from_index).fold(TypeSet::default(), TypeSet::unite)
    }
}

/// Ranks of other sites that have the same formats as each other.
struct PeerClass {
    ranks: RankSet,
    formats: Formats,
    differing_types: TypeSet,
}

/// The formats that differ between this rank and the ranks of other sites.
pub struct FormatDifferences {
    own_formats: Formats,
    classes: Vec<PeerClass>,
}

impl FormatDifferences {
    /// `checksums` has each world rank's `Formats::compute_checksum`. If they differ, the lowest rank with each checksum
    /// publishes its formats through `gather_bytes`, an allgather on the world with each rank's length.
    pub fn exchange_formats(
        own_formats: Formats,
        checksums: impl Iterator<Item = u32>,
        gather_bytes: impl FnOnce(&[u8], &[usize]) -> Result<Vec<u8>>,
    ) -> Result<Self> {
        let (session, own_bytes) = (get_session(), own_formats.encode_formats());
        let mut ranks_by_checksum = BTreeMap::<u32, Vec<u32>>::new();
        (0..).zip(checksums).for_each(|(rank, checksum)| ranks_by_checksum.entry(checksum).or_default().push(rank));
        let mut rank_lists = Vec::from_iter(ranks_by_checksum.into_values());
        if rank_lists.len() == 1 {
            return Ok(Self { own_formats, classes: Vec::new() });
        }
        rank_lists.sort_unstable();
        let mut lengths = vec![0; session.endpoint.get_job().get_world_size() as usize];
        rank_lists.iter().for_each(|ranks| lengths[ranks[0] as usize] = own_bytes.len());
        let contribution = &own_bytes[..lengths[session.rank as usize]];
        let bytes = gather_bytes(contribution, &lengths)?;
        let create_class = |(ranks, bytes): (Vec<u32>, &[u8])| {
            let formats = Formats::decode_formats(bytes);
            let ranks = ranks.into_iter().filter(|rank| !session.endpoint.is_local(*rank)).collect();
            PeerClass { ranks, differing_types: own_formats.find_differing_types(&formats), formats }
        };
        let classes = rank_lists.into_iter().zip(bytes.chunks(own_bytes.len())).map(create_class);
        Ok(Self { classes: classes.filter(|class| class.differing_types.0 != 0).collect(), own_formats })
    }

    /// Refuses `types` if the world rank `peer` is at another site, and has another format for one of them.
    #[inline]
    pub fn check_peer(&self, types: TypeSet, peer: u32) -> Result<()> {
        self.check_types(types, |ranks| ranks.contains(peer).then_some(peer))
    }

    /// Like `check_peer`, for every world rank in `members`.
    pub fn check_members(&self, types: TypeSet, members: &RankSet) -> Result<()> {
        self.check_types(types, |ranks| ranks.intersect_with(members).iter_ranks().next())
    }

    /// `find_peer` returns one of the given ranks that exchanges the values.
    #[inline]
    fn check_types(&self, types: TypeSet, find_peer: impl Fn(&RankSet) -> Option<u32>) -> Result<()> {
        for class in &self.classes {
            let refused_bits = types.0 & class.differing_types.0;
            if refused_bits != 0
                && let Some(peer) = find_peer(&class.ranks)
            {
                return Err(self.create_refusal(refused_bits.trailing_zeros() as usize, &class.formats, peer));
            }
        }
        Ok(())
    }

    /// Describes how the format at `index` differs from that in `peer_formats`, which are those of the world rank `peer`.
    #[cold]
    fn create_refusal(&self, index: usize, peer_formats: &Formats, peer: u32) -> Error {
        let (session, job) = (get_session(), get_session().endpoint.get_job());
        let [own_site, peer_site] = [session.site, job.find_site_of_rank(peer)].map(|site| &job.sites[site].name);
        let ([own_size, own_representation], [peer_size, _]) = (self.own_formats.0[index], peer_formats.0[index]);
        let cause = match NAMED_TYPES.get(index) {
            None => format!(
                "the datatype contains a REAL kind of 16 to 18 digits or a nonstandard predefined datatype, whose format is \
                 unknown, and sites {own_site:?} and {peer_site:?} have different MPI libraries"
            ),
            Some((name, ..)) if own_size != peer_size => {
                format!("{name} has {own_size} bytes at site {own_site:?}, but {peer_size} at site {peer_site:?}")
            }
            Some((name, _, Primitive::Logical)) => format!(
                "the value of .true. in {name} is unknown at site {:?}; set {} there to -1 for Intel Fortran, or to 1 for \
                 its -fpscomp logicals and for other compilers",
                if own_representation != 0 { own_site } else { peer_site },
                fortran::TRUE_VALUE_VARIABLE
            ),
            Some((name, ..)) => {
                format!("the floating-point format of {name} differs between sites {own_site:?} and {peer_site:?}")
            }
        };
        Error::new(ErrorClass::UnsupportedType, cause)
    }
}
